// Package config reads the TOML files of a deployment: the server file, the
// mount file, the administrator file and the cluster map. Unknown keys are
// errors, and relative paths are relative to the file that contains them.
package config

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"
	"github.com/pelletier/go-toml/v2/unstable"
)

const maxKeyDepth = 5 // parts in the longest key: servers.NAME.volumes.NAME.KEY

// The decoder words a type mismatch in terms of Go; these translate it.
var (
	typeErrorPattern = regexp.MustCompile(`^cannot decode TOML (.+) into .* (\S+)$`)
	typeNames        = map[string]string{"string": "a string in quotes", "[]string": "an array of strings", "bool": "true or false", "int": "an integer", "int64": "an integer", "uint64": "an integer"}
)

// Source is the file that a configuration came from. It formats errors as
// "FILE:LINE: KEY: CAUSE".
type Source struct {
	path  string
	lines map[string]int // by lower-case dotted key
}

// Decode reads the TOML file at path into target, and rejects unknown keys.
func Decode(path string, target any) (Source, error) {
	path, text, err := readText(path)
	if err != nil {
		return Source{}, err
	}
	return decodeTOML(path, text, target)
}

func decodeTOML(path string, text []byte, target any) (Source, error) {
	if len(text) > MaxFileSize {
		return Source{}, fmt.Errorf("%s: file exceeds the limit of %d bytes", path, MaxFileSize)
	}
	source := Source{path: path, lines: indexLines(text)}
	err := toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(target)
	if decodeError, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := decodeError.Position()
		key, cause := strings.Join(decodeError.Key(), "."), strings.TrimPrefix(decodeError.Error(), "toml: ")
		if _, ok := errors.AsType[*toml.StrictMissingError](err); ok {
			cause = "unknown key"
		} else if match := typeErrorPattern.FindStringSubmatch(cause); match != nil {
			cause = fmt.Sprintf("expected %s, got a TOML %s", cmp.Or(typeNames[match[2]], "another type"), match[1])
		}
		if key == "" { // A syntax error has no key: quote its line.
			key = fmt.Sprintf("%.80q", bytes.TrimSpace(bytes.Split(text, []byte("\n"))[line-1]))
		}
		return source, fmt.Errorf("%s:%d: %s: %s", path, line, key, cause)
	} else if err != nil {
		return source, fmt.Errorf("%s: %w", path, err)
	}
	return source, nil
}

// indexLines maps each table and key of text to its line. The decoder keeps no
// positions, and errors found after decoding need them.
func indexLines(text []byte) map[string]int {
	lines := map[string]int{}
	var parser unstable.Parser
	var table []string
	line, offset := 1, uint32(0)
	for parser.Reset(text); parser.NextExpression(); {
		expression := parser.Expression()
		if expression.Kind != unstable.KeyValue {
			table = nil
		}
		key := slices.Clip(table)
		for parts := expression.Key(); parts.Next(); {
			part := parts.Node()
			line += bytes.Count(text[offset:part.Raw.Offset], []byte("\n"))
			offset = part.Raw.Offset
			key = append(key, string(part.Data))
		}
		if len(key) > maxKeyDepth {
			break // The decoder rejects it.
		}
		if expression.Kind != unstable.KeyValue {
			table = key
		}
		lines[strings.ToLower(strings.Join(key, "."))] = line
	}
	return lines
}

// WrapError attributes cause to the dotted key, or returns nil if cause is nil.
// For a key that the file omits, it reports the line of the enclosing table.
func (s Source) WrapError(key string, cause error) error {
	if cause == nil {
		return nil
	} else if s.path == "" {
		return fmt.Errorf("%s: %w", key, cause)
	}
	for prefix := strings.ToLower(key); prefix != ""; prefix = prefix[:max(0, strings.LastIndexByte(prefix, '.'))] {
		if line, ok := s.lines[prefix]; ok {
			return fmt.Errorf("%s:%d: %s: %w", s.path, line, key, cause)
		}
	}
	return fmt.Errorf("%s: %s: %w", s.path, key, cause)
}

var errRequired = errors.New("a value is required")

// GetAbsolutePath resolves a path that is relative to the file.
func (s Source) GetAbsolutePath(path string) string {
	if filepath.IsAbs(path) {
		return filepath.Clean(path)
	}
	return filepath.Join(filepath.Dir(s.path), path)
}

// resolvePath makes the required *path absolute, then applies each check to it.
func (s Source) resolvePath(key string, path *string, checks ...func(string) error) error {
	if *path == "" {
		return s.WrapError(key, errRequired)
	}
	*path = s.GetAbsolutePath(*path)
	for _, check := range checks {
		if err := check(*path); err != nil {
			return s.WrapError(key, err)
		}
	}
	return nil
}

// Duration is a duration written with its unit: "90s", "200us".
type Duration struct {
	time.Duration
	// err is kept for validation, because the decoder drops the key and line of
	// an error that UnmarshalText returns for a bare number.
	err error
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) error {
	if d.Duration, d.err = time.ParseDuration(string(text)); d.err != nil || d.Duration < 0 {
		d.err = fmt.Errorf(`expected a non-negative duration with a unit, such as "90s", got %q`, text)
	}
	return nil
}

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// CheckDuration reports whether the value of key was a valid duration.
func (s Source) CheckDuration(key string, value Duration) error { return s.WrapError(key, value.err) }
