# Paddock as it comes: 3 metadata and 3 block servers, two copies, TLS and every sync.
rmdir "$dir/mnt"
# shellcheck disable=SC2086
"$PADDOCK" up --dir "$dir" --mounts "$MOUNTS" --detach ${ACCOUNT:+--pprof} ${UP_FLAGS:-}
