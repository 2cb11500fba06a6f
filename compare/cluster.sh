# For scripts that measure one Paddock cluster. It lives in namespaces of its own, and ends with the script.
if [[ -z ${PADDOCK_DIR_IS_MINE:-} ]]; then
	dir=$(mktemp -d "${SCRATCH:-/var/tmp}/compare.XXXXXX")
	trap 'rm -rf "$dir"' EXIT
	PADDOCK_DIR=$dir PADDOCK_DIR_IS_MINE=1 unshare --pid --net --mount-proc --kill-child "$0" "$@"
	exit
fi
ip link set lo up
dir=$PADDOCK_DIR paddock=${PADDOCK:-$(dirname "$(realpath "$0")")/../bin/paddock}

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
