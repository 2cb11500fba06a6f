# For scripts that measure one Paddock cluster. It lives in namespaces of its own, and ends with the script.
if [[ -z ${PADDOCK_DIR_IS_MINE:-} ]]; then
	dir=$(mktemp -d "${SCRATCH:-/var/tmp}/compare.XXXXXX")
	trap 'rm -rf "$dir"' EXIT
	PADDOCK_DIR=$dir PADDOCK_DIR_IS_MINE=1 unshare --pid --net --mount-proc --kill-child "$0" "$@"
	exit
fi
ip link set lo up
dir=$PADDOCK_DIR paddock=${PADDOCK:-$(dirname "$(realpath "$0")")/../bin/paddock}

# delay_packets MICROSECONDS makes every round trip on the loopback addresses that much longer.
delay_packets() {
	local program
	program=$(dirname "$paddock")/delay
	cc -O2 -o "$program" "$(dirname "${BASH_SOURCE[0]}")/delay.c"
	ip tuntap add slow mode tun multi_queue
	ip link set slow up mtu 60000 txqueuelen 10000
	for _ in 1 2 3 4; do "$program" slow $(($1 / 2)) & disown; done
	echo 1 | tee /proc/sys/net/ipv4/conf/slow/{route_localnet,accept_local} >/dev/null
	ip route add 127.0.0.0/8 dev slow src 127.0.0.1 table 100
	ip rule add pref 2 table local
	ip rule add pref 1 iif lo ipproto tcp table 100
	ip rule del pref 0
}

up() { local said; said=$("$paddock" up --detach --on-fence resume "$@" 2>&1) || { tail -3 <<<"$said" >&2 && exit 1; }; }

mounts() { seq -s, -f "$dir/mnt/mount%g" "$@"; }

# nodes ROLE FIELD prints a field of every node in that role.
nodes() { jq -r ".nodes[] | select(.role == \"$1\") | $2" "$dir/cluster.json"; }

# metric ROLE PATTERN sums the matching samples of every server in that role.
metric() { nodes "$1" .metrics | xargs -I@ curl -s @/metrics | awk -v name="^paddock_$2" '$1 ~ name { sum += $2 } END { printf "%d", sum }'; }

# bench LOAD FLAGS... leaves the result in $dir/result, and prints its gist.
bench() {
	"$paddock" bench "$@" --leave --json >"$dir/result" 2>"$dir/progress" || [[ -s $dir/result ]] || tail -1 "$dir/progress"
	jq -r '"\(.per_second | round)/s, p99 \(.waits.p99_ms | round) ms, stall \(.longest_stall_ms | round) ms",
		({errors, unfinished, wrong: (.wrong_answers + .victims.wrong_answers)} | to_entries[] | select(.value > 0) | "\(.value) \(.key)"),
		.complaints[0] // empty' "$dir/result" | paste -sd';'
}
