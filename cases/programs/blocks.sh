# What the cases about block servers share. Source it after lib.sh.
. "$PROGRAMS/operator.sh"

# start_with NAME FLAGS...: starts a server of cluster.json that is stopped, with more flags.
start_with() {
	local argv
	mapfile -t argv < <(node "$1" argv)
	setsid "${argv[@]}" "${@:2}" >>"$FARM/logs/$1.log" 2>&1 &
	disown
}

port_of() { node "$1" addr | cut -d: -f2; }

# lose MATCH...: drops the packets that each nftables match describes. mend_network undoes that.
lose() {
	local match
	nft add table ip cut && nft add chain ip cut out '{ type filter hook output priority 0; }' || cannot_run "it needs nftables"
	for match; do nft add rule ip cut out "$match" drop || cannot_run "nftables refused $match"; done
}
mend_network() { nft delete table ip cut; }

# from_status EXPRESSION: prints what a Python expression makes of s, which is the JSON of status.
from_status() { pad status --json 2>/dev/null | python3 -c "import json, sys; s = json.load(sys.stdin); print($1)"; }
