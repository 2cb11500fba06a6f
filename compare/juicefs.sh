# JuiceFS: names on three etcd members, one copy of the data in a local directory, no trash, default caches.

members=e1=http://127.0.0.1:2381,e2=http://127.0.0.1:2382,e3=http://127.0.0.1:2383
for n in 1 2 3; do
	background "etcd$n" etcd --name "e$n" --data-dir "$dir/etcd$n" --initial-cluster $members \
		--{listen,initial-advertise}-peer-urls=http://127.0.0.1:238$n --{listen,advertise}-client-urls=http://127.0.0.1:237$n \
		--quota-backend-bytes 8000000000
done

store=etcd://127.0.0.1:2371,127.0.0.1:2372,127.0.0.1:2373/farm
eventually "$JUICEFS" --no-agent format --storage file --bucket "$dir/objects/" --trash-days 0 $store farm

mkdir "${mounts[@]}"
for mountpoint in "${mounts[@]}"; do
	background "${mountpoint##*/}" "$JUICEFS" --no-agent mount --no-usage-report --no-syslog --backup-meta 0 \
		--metrics 127.0.0.1:0 --cache-dir "$dir/cache/${mountpoint##*/}" $store "$mountpoint"
done
