# Sourced by the cases that put a file server on top of a mount.

# start_gateway CONFIG: gives the case its own /run and /var/lib, a cluster, a mount, and that file of examples/gateways for it. Sets CONFIG.
start_gateway() {
	local dir
	for dir in /run /var/lib /var/log /var/cache; do mount -t tmpfs none $dir || cannot_run "it needs a tmpfs on $dir"; done
	up --mounts 1
	add_mount gateway
	install -d -m 777 "$M1/show" "$M1/show/shot"
	CONFIG=$SCRATCH/$1
	sed "s|/mnt/farm|$MOUNT|" "$PROGRAMS/../../examples/gateways/$1" >"$CONFIG" || cannot_run "it needs examples/gateways/$1"
}

# serve PORT COMMAND...: starts a server, and waits until it listens. Sets SERVER.
serve() {
	setsid "${@:2}" >>"$SCRATCH/server.out" 2>&1 </dev/null &
	SERVER=$!
	disown
	STARTED+=(-$SERVER)
	for _ in {1..300}; do ss -Hltn "sport = $1" | grep -q . && return || sleep 0.1; done
	cannot_run "$2 did not start: $(tail -1 "$SCRATCH/server.out")"
}

kill_server() {
	kill -KILL -- -$SERVER
	while kill -0 $SERVER 2>/dev/null; do sleep 0.1; done
}
