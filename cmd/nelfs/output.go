package main

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"text/tabwriter"
	"unicode/utf8"

	"nelmark.example/nelfs/internal/wire/metrics"
)

// writeJSONLine ignores errors, as fmt.Println's callers do: a closed pipe ends the process.
func writeJSONLine(value any) {
	encoder := json.NewEncoder(os.Stdout)
	encoder.SetEscapeHTML(false)
	_ = encoder.Encode(value)
}

// makePrintable escapes what could control a terminal, and leaves escaped text as it is.
func makePrintable(text string) string {
	if utf8.ValidString(text) && !strings.ContainsFunc(text, func(character rune) bool { return !strconv.IsPrint(character) }) {
		return text
	}
	return metrics.EscapeName(text)
}

// writeTable prints aligned columns. Their headings are separated by tabs.
func writeTable[Row any](headings string, rows []Row, getCells func(Row) []any) {
	writeTableTo(os.Stdout, headings, rows, getCells)
}

func writeTableTo[Row any](output io.Writer, headings string, rows []Row, getCells func(Row) []any) {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, headings)
	for _, row := range rows {
		var cells []string
		for _, cell := range getCells(row) {
			cells = append(cells, makePrintable(fmt.Sprint(cell)))
		}
		fmt.Fprintln(table, strings.Join(cells, "\t"))
	}
	_ = table.Flush()
}

// formatSize returns a number of bytes with a binary prefix.
func formatSize(size float64) string {
	const prefixes = "BKMGTPE"
	index := 0
	for ; size >= 1000; index++ {
		size /= 1024
	}
	return strconv.FormatFloat(size, 'f', min(index, 1), 64) + prefixes[index:index+1]
}
