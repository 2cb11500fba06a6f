# What the cases about older releases share. Source it after operator.sh.

# each_release COMMAND...: runs the command for the programs in $OLD and $OLDER, and in the list $RECENT and in $LAST if those are set, each on a farm of its own. It finds that one in $RELEASE, and this one in $NEW.
each_release() {
	[ -x "$OLD" ] && [ -x "$OLDER" ] || cannot_run "OLD and OLDER must name programs of format 1"
	NEW=$PADDOCK
	for RELEASE in $RECENT ${LAST:+"$LAST"} "$OLD" "$OLDER"; do
		"$@"
		PADDOCK=$NEW
		! grep -qsE '^(panic|fatal error):' "$FARM"/logs/* || fails "with ${RELEASE##*/}"
		pad down >/dev/null 2>&1 && rm -r --one-file-system "$FARM" || cannot_run "the farm could not be removed"
	done
}

# is_refused WORDS COMMAND...: is true if the command ends by itself, with a failure and those words. Sets SAID.
is_refused() {
	SAID=$(timeout 20 "${@:2}" 2>&1)
	[[ $? =~ ^[18]$ && $SAID == *"$1"* ]]
}
