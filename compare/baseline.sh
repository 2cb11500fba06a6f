# An earlier Paddock, on one partition. The load still comes from the present one.
PADDOCK=$BASELINE UP_FLAGS="--partitions 1" source "$here/paddock.sh"
