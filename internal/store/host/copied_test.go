package host

import "testing"

func TestOneDamagedStoreMakesNoCrashedDisksGoBackUnasked(t *testing.T) {
	damaged := survivor{endings: &endings{}}
	changed := survivor{endings: &endings{Mark: 1, Judged: true}}
	unchanged := survivor{endings: &endings{Mark: 1, Judged: true, Unchanged: true}}
	for name, test := range map[string]struct {
		parts []survivor
		asks  bool
	}{
		"a majority has later changes": {[]survivor{changed, changed, damaged}, true},
		"nothing came later":           {[]survivor{unchanged, unchanged, damaged}, false},
		"only the backup can be had":   {[]survivor{changed, damaged, damaged}, false},
	} {
		if err := (&Manifest{Backup: 1}).checkCopied(test.parts); (err != nil) != test.asks {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
