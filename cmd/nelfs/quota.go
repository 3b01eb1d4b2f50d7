package main

import (
	"errors"
	"fmt"
	"os"
	"os/user"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	"nelmark.example/nelfs/internal/ops/quota"
)

func init() {
	group := addCommandGroup("quota", "Limit the space and the files of directories and users")
	var printsJSON bool
	writeResult := func(admin administrator, result quota.Result, err error) error {
		if err == nil && printsJSON {
			writeJSONLine(result)
			return nil
		}
		writeWarnings(result.Warnings)
		return admin.reportChange(err)
	}

	var change quota.Change
	set := addAdminCommand(group, "set PATH", "Limit a directory, or each user of a volume; a flag that is omitted keeps its value", 1, func(admin administrator, arguments []string) error {
		result, err := quota.Set(admin.ctx, admin.Follower, arguments[0], change, func() {
			fmt.Fprintf(os.Stderr, "Counting the files of %s. `nelfs quota report` shows the progress.\n", makePrintable(arguments[0]))
		})
		return writeResult(admin, result, err)
	})
	set.Example = "  nelfs quota set /shows/A --bytes 200T --files 20M\n  nelfs quota set /home --each-user 500G"
	addLimit := func(name, usage string, limit **uint64, parse func(string) (uint64, error)) {
		set.Flags().Func(name, usage, func(text string) error {
			value, err := parse(text)
			*limit = &value
			return err
		})
	}
	addLimit("bytes", "the `SIZE` of the directory, such as 200T, or none", &change.Bytes, quota.ParseSize)
	addLimit("files", "the `COUNT` of its files and directories, such as 20M, or none", &change.Files, quota.ParseCount)
	addLimit("each-user", "the `SIZE` that each user but root may own in the volume at PATH, or none", &change.EachUserBytes, quota.ParseSize)
	addLimit("each-user-files", "the same for the `COUNT` of files", &change.EachUserFiles, quota.ParseCount)
	set.MarkFlagsOneRequired("bytes", "files", "each-user", "each-user-files")

	addAdminCommand(group, "clear PATH", "Remove a directory's quota and, for a volume, its users' limits", 1, func(admin administrator, arguments []string) error {
		result, err := quota.Clear(admin.ctx, admin.Follower, arguments[0])
		return writeResult(admin, result, err)
	})

	var grouping string
	report := addAdminCommand(group, "report [PATH]", "Show the usage and limits at, above and below PATH", 0, func(admin administrator, arguments []string) error {
		if grouping != "directory" && grouping != "user" {
			return errors.New(`--by: expected "directory" or "user"`)
		}
		rows, err := quota.Report(admin.ctx, admin.NewClient(), append(arguments, "/")[0], grouping == "user")
		if rows != nil && printsJSON {
			writeJSONLine(rows)
		} else if rows != nil {
			writeQuotaRows(rows, grouping == "user")
		}
		return err
	})
	report.Args = cobra.MaximumNArgs(1)
	report.Flags().StringVar(&grouping, "by", "directory", "one row for each `directory` with a quota, or for each \"user\" of the whole volume")

	for _, command := range group.Commands() {
		command.Flags().BoolVar(&printsJSON, "json", false, "print JSON")
	}
}

func writeQuotaRows(rows []quota.Row, isByUser bool) {
	headings := "PATH\t"
	if isByUser {
		headings += "USER\t"
	}
	writeTable(headings+"USED\tLIMIT\tFILES\tLIMIT\tFULL", rows, func(row quota.Row) []any {
		cells := []any{row.Path}
		if row.IsMisplaced {
			cells[0] = row.Path + " (?)"
		} else if isByUser {
			name := strconv.Itoa(int(*row.UID))
			if account, err := user.LookupId(name); err == nil {
				name = account.Username
			}
			cells = append(cells, name)
		}
		byteLimit, fileLimit, share := "-", "-", "-"
		var percentage uint64
		if row.ByteLimit != 0 {
			byteLimit, percentage = formatSize(float64(row.ByteLimit)), uint64(100*float64(row.Bytes)/float64(row.ByteLimit))
		}
		if row.FileLimit != 0 {
			fileLimit, percentage = fmt.Sprint(row.FileLimit), max(percentage, 100*row.Files/row.FileLimit)
		}
		if row.ByteLimit != 0 || row.FileLimit != 0 {
			share = fmt.Sprint(percentage, "%")
		}
		return append(cells, formatSize(float64(row.Bytes)), byteLimit, row.Files, fileLimit, share)
	})
	if slices.ContainsFunc(rows, func(row quota.Row) bool { return row.IsMisplaced }) {
		fmt.Println("\n(?) That directory was renamed or removed, or is not counted in full yet. Run `nelfs quota set` on its present path, or `nelfs quota clear`.")
	}
}
