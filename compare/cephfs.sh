# CephFS: a monitor, a manager, three OSDs on sparse files and one MDS; two copies; ceph-fuse with default caches.

export CEPH_CONF=$dir/ceph.conf
cluster=$(cat /proc/sys/kernel/random/uuid)
mkdir "$dir"/{mon.a,mgr.a,mds.a,osd.0,osd.1,osd.2} "${mounts[@]}"
{
	echo "[global]"
	printf '%s = %s\n' fsid "$cluster" mon_host v2:127.0.0.1:3300 ms_bind_msgr1 false \
		public_addr 127.0.0.1 cluster_addr 127.0.0.1 run_dir "$dir" crash_dir "$dir" \
		log_file "$logs/\$name.txt" mon_cluster_log_file "$logs/cluster.txt" mgr_initial_modules iostat \
		osd_pool_default_size 2 osd_pool_default_pg_autoscale_mode off osd_crush_chooseleaf_type 0 \
		osd_class_update_on_start false bluestore_block_create true bluestore_block_size 16G
	# A virtual disk looks like a spinning one to Ceph, which would then hold itself back.
	printf '%s = %s\n' bluestore_debug_enforce_settings ssd osd_op_num_shards 8 osd_op_num_threads_per_shard 2
	printf 'auth_%s_required = none\n' cluster service client
	printf "%s_data = $dir/\$name\n" mon mgr mds osd
} >"$CEPH_CONF"

monmaptool --create --fsid "$cluster" --addv a "[v2:127.0.0.1:3300]" "$dir/monmap"
ceph-mon --id a --mkfs --monmap "$dir/monmap"
background mon ceph-mon -f --id a --public-addr 127.0.0.1:3300
eventually timeout 5 ceph status
background mgr ceph-mgr -f --id a

for n in 0 1 2; do
	osd=$(cat /proc/sys/kernel/random/uuid)
	ceph osd new "$osd" $n
	ceph-osd --id $n --mkfs --osd-uuid "$osd" 2>&1
	background "osd$n" ceph-osd -f --id $n
done

ceph osd pool create names 32 2>&1
ceph osd pool create bytes 32 2>&1
ceph fs new farm names bytes 2>&1
background mds ceph-mds -f --id a
eventually bash -c "ceph mds stat | grep up:active"
eventually bash -c "ceph pg stat | grep -E '^([0-9]+) pgs: \1 active\+clean'"

for mountpoint in "${mounts[@]}"; do
	background "${mountpoint##*/}" ceph-fuse -f "$mountpoint"
done
