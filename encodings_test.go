package paddock_test

import (
	"flag"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

const encodingsFile = "internal/encodings.txt"

var record = flag.Bool("encodings.record", false, "rewrite "+encodingsFile+", as a release does")

// encodings returns the types of the fields of each struct that is stored or sent, with a word for how it is encoded.
func encodings(t *testing.T) map[string][]string {
	found := map[string][]string{}
	err := filepath.WalkDir("internal", func(file string, _ fs.DirEntry, err error) error {
		source, isGenerated := strings.CutSuffix(file, "_gen.go")
		if err != nil || !isGenerated {
			return err
		}
		generated, err := os.ReadFile(file)
		if err != nil {
			return err
		}
		parsed, err := parser.ParseFile(token.NewFileSet(), source+".go", nil, 0)
		if err != nil {
			return err
		}
		for node := range ast.Preorder(parsed) {
			if spec, ok := node.(*ast.TypeSpec); ok {
				decoder := regexp.MustCompile(`(?s)func \(z \*` + spec.Name.Name + `\) UnmarshalMsg.*?\n}\n`).Find(generated)
				if fields, ok := spec.Type.(*ast.StructType); ok && decoder != nil {
					found[filepath.Dir(file)+"."+spec.Name.Name] = layoutOf(fields, string(decoder))
				}
			}
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return found
}

func layoutOf(s *ast.StructType, decoder string) []string {
	layout := []string{"fixed"}
	if strings.Contains(decoder, "msgp.Skip(") {
		layout[0] = "open"
	}
	for _, field := range s.Fields.List {
		if field.Names == nil {
			layout = append(layout, types.ExprString(field.Type))
		}
		for _, name := range field.Names {
			if name.IsExported() && (field.Tag == nil || !strings.Contains(field.Tag.Value, `msg:"-"`)) {
				layout = append(layout, name.Name+" "+types.ExprString(field.Type))
			}
		}
	}
	return layout
}

// Nodes of two releases work together only if each decodes what the other sends and stores. See docs/upgrading.md.
func TestEncodingsOnlyGrowAtTheirEnds(t *testing.T) {
	now := encodings(t)
	if *record {
		var text strings.Builder
		for _, name := range slices.Sorted(maps.Keys(now)) {
			fmt.Fprintf(&text, "%s: %s\n", name, strings.Join(now[name], "; "))
		}
		if err := os.WriteFile(encodingsFile, []byte(text.String()), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	released, err := os.ReadFile(encodingsFile)
	if err != nil {
		t.Fatal(err)
	}
	for line := range strings.Lines(string(released)) {
		name, fields, _ := strings.Cut(strings.TrimSpace(line), ": ")
		was, is := strings.Split(fields, "; "), now[name]
		if len(is) < len(was) || !slices.Equal(is[:len(was)], was) || was[0] == "fixed" && len(is) > len(was) {
			t.Errorf("%s had the fields %q, and has %q; unless that was released, run: go test . -run Encodings -encodings.record", name, was, is)
		}
	}
}
