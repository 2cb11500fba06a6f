package torture

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"syscall"
)

// hasQuotas is drawn apart from the other features, so that a seed keeps those.
func (t *torture) hasQuotas() bool { return rand.New(rand.NewPCG(t.Seed, 2)).IntN(2) == 0 }

// totalOf prints a directory's bytes, files and others, and fails unless they are exact.
func totalOf(dir string) string {
	return `"$paddock" du --json ` + dir + ` | tr -d ' \n' | sed -n 's/^{"path":"[^"]*","bytes":\([0-9]*\),"files":\([0-9]*\),"others":\([0-9]*\),"exact":true.*/\1 \2 \3/p' | grep .`
}

// fillQuota wants a full quota to refuse a new file and a longer one, and to take both once it is lifted.
// A partition that a fault has cut off lets calls through, so the refusal is waited for.
func (s *shot) fillQuota() {
	refused := func(command string) string {
		return `said=$( { ` + command + `; } 2>&1 ); echo "$said" | grep -qi "` + syscall.EDQUOT.Error() + `"`
	}
	s.do(`: >$shot/cache/log && "$paddock" quota set $shot --bytes 1 --files 1`)
	s.do(`rm -f $shot/render/extra && ` + refused(`touch $shot/render/extra`))
	s.do(refused(`echo more | dd of=$shot/cache/log oflag=append conv=notrunc,fsync status=none`))
	s.expect("over its quota", readAll, s.contents())
	s.do(`"$paddock" quota set $shot --bytes 1TB --files 0`)
	s.expect("with room again", `if said=$(echo more | dd of=$shot/render/extra conv=fsync status=none 2>&1)
		then printf written; else echo "$said" | grep -qi "`+syscall.EDQUOT.Error()+`" && printf refused; fi`, "written")
	s.do(`rm -f $shot/render/extra $shot/cache/log`)
}

// checkTotals compares the total of the torture's directory, which must lie still, with a walk.
// Stat(2) counts whole blocks of 512 bytes, so each file may have that much less.
func (t *torture) checkTotals(ctx context.Context) error {
	s := &shot{t, ctx, rand.New(rand.NewPCG(t.Seed, 0)), "the whole tree"}
	var files, others, blocks int64
	for line := range strings.Lines(s.do(`found=$(find . -mindepth 1 -printf '%i %y %b\n') && echo "$found" | sort -u`)) {
		if fields := strings.Fields(line); len(fields) == 3 && fields[1] == "f" {
			count, _ := strconv.ParseInt(fields[2], 10, 64)
			files, blocks = files+1, blocks+count
		} else if len(fields) == 3 {
			others++
		}
	}
	var bytes, saidFiles, saidOthers int64
	said := s.do(totalOf("."))
	fmt.Sscan(said, &bytes, &saidFiles, &saidOthers)
	switch slack := 512*blocks - bytes; {
	case ctx.Err() != nil:
	case saidFiles != files || saidOthers != others || slack < 0 || slack > 511*files:
		t.broke(ruleFeatures, "du gives the bytes, files and others %q, but a walk finds %d blocks, %d files and %d others", said, blocks, files, others)
	default:
		t.say("du agrees with a walk of %d files", files)
	}
	return nil
}
