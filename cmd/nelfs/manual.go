//go:build manual

package main

import (
	"errors"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/cobra/doc"
)

// The build tag keeps a Markdown renderer out of the installed binary.
func init() {
	rootCommand.AddCommand(&cobra.Command{
		Use: "manual DIRECTORY", Short: "Write a manual page for each command to DIRECTORY/man1 and man8", Args: cobra.ExactArgs(1), Hidden: true,
		RunE: func(_ *cobra.Command, arguments []string) error {
			escapeMarkdown(rootCommand)
			writePages := func(command *cobra.Command, section string) error {
				header := &doc.GenManHeader{Section: section, Source: "nelfs", Manual: "nelfs manual"}
				command.DisableAutoGenTag = true
				return doc.GenManTree(command, header, filepath.Join(arguments[0], "man"+section))
			}
			var errs []error
			for _, command := range slices.Clone(rootCommand.Commands()) {
				if strings.HasSuffix(command.Name(), "mount.nelfs") { // mount(8) runs it under its own name.
					rootCommand.RemoveCommand(command)
					errs = append(errs, writePages(command, "8"))
				}
			}
			return errors.Join(append(errs, writePages(rootCommand, "1"))...)
		},
	})
}

// escapeMarkdown keeps the help texts, which are plain text, from being read as Markdown.
func escapeMarkdown(command *cobra.Command) {
	command.Long = strings.NewReplacer("*", `\*`, "<", `\<`, "\n  ", "\n\n    ").Replace(command.Long)
	for _, child := range command.Commands() {
		escapeMarkdown(child)
	}
}
