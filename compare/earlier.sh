# An earlier Paddock, as it came. The load still comes from the present one.
PADDOCK=$EARLIER source "$here/paddock.sh"
