package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"reprise/internal/debug/crossrun"
	"reprise/internal/debug/inspect"
	"reprise/internal/model/display"
	"reprise/internal/recording"
	"reprise/internal/recording/export"
)

func init() { registerCommand(newExportCommand) }

func newExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "export RUN -o FILE",
		Short: "Write a recording and its code to one self-contained file",
		Long: `Export writes a file that 'reprise import' accepts, and that any command accepts as RUN
without a cluster, except 'replay --workers'.

The file of a failed run also has the scripts of other runs that may have caused the failure,
so that 'why' and the replay that it prints work wherever the file is. With --causes=false,
--store or a recording ID, its bytes depend only on the recording, whichever store supplies them.

Nothing in the file is masked: it holds every password and key that its scripts handled.
Export lists those that it recognizes. With -p the file has only the selected scripts, and
nothing that the others sent, received or were started with.`,
		Example: "  reprise export nightly -o nightly.reprise\n  reprise export nightly -p push_vlans -o for-vendor.reprise\n" +
			"  reprise export nightly -o - | zstd > nightly.reprise.zst",
		GroupID: groupRecord,
		Args:    cobra.ExactArgs(1),
	}
	var options export.Options
	path := command.Flags().StringP("output", "o", "", "write to `FILE`, or to standard output if it is -")
	command.Flags().StringVar(&options.StoreName, "store", "", "read segments and code only from the store `NAME`")
	command.Flags().StringArrayVarP(&options.Patterns, "process", "p", nil, "export only the script `NAME` and its descendants (a glob; repeatable)")
	includesCauses := command.Flags().Bool("causes", false,
		"include scripts of other runs that may have caused a failure (default: true for a run name without --store)")
	isJSON := addJSONFlag(command)
	command.RunE = runWithCatalog(func(ctx context.Context, catalog *recording.Catalog, arguments []string) (err error) {
		var record exportRecord
		var wholeSecrets []inspect.Secret
		var wholeError error
		options.InspectWhole = func(opened *recording.Recording, err error) {
			if wholeError = err; err == nil {
				var whole *inspect.Engine
				whole, wholeError = inspect.NewEngine(ctx, opened, display.Formatter{})
				wholeSecrets = whole.Secrets
			}
		}
		options.Inspect = func(opened *recording.Recording, err error) {
			if err = cmp.Or(err, wholeError); err == nil {
				record.Secrets, err = listSecretSources(ctx, opened, wholeSecrets)
			}
			if err != nil {
				printNotice(fmt.Sprintf("the file holds secrets that could not be listed: %v", err))
			} else {
				printSecretSources(record.Secrets)
			}
		}
		options.ReportUnsearched = func(unsearched export.Unsearched, err error) {
			record.Unsearched = unsearched
			printUnsearched(unsearched, err)
		}
		finder := &crossrun.Finder{Catalog: catalog}
		defer finder.Close()
		options.OpenRelated = func(own *recording.Recording) []recording.Part {
			isDefault := !command.Flags().Changed("causes") && options.StoreName == "" && slices.Contains(own.Runs, arguments[0])
			if !*includesCauses && !isDefault {
				return nil
			}
			return openExportedCauses(ctx, finder, own)
		}
		var result export.Result
		switch {
		case *path == "":
			return newUsageError("expected -o FILE")
		case *path == "-" || *path == "/dev/stdout" || isSamePipe(*path, os.Stdout):
			if *isJSON || term.IsTerminal(int(os.Stdout.Fd())) {
				return newUsageError("-o %s needs a standard output that is not a terminal, and excludes --json", *path)
			}
			_, err := export.Write(ctx, catalog, arguments[0], options, command.OutOrStdout())
			return err
		}
		if result, err = export.WriteFile(ctx, catalog, arguments[0], options, *path); err != nil {
			return err
		}
		record.OtherRuns = result.AttachedRuns
		if record.recordingRecord, record.FileBytes = newRecordingRecord(&result.Summary), result.FileSize; *isJSON {
			return display.WriteJSONLines(command.OutOrStdout(), record)
		}
		return writeExportSummary(command.OutOrStdout(), result)
	})
	return command
}

// isSamePipe reports whether file is a pipe or socket that path names too, as /dev/fd/1 does.
func isSamePipe(path string, file *os.File) bool {
	pathStatus, pathErr := os.Stat(path)
	fileStatus, err := file.Stat()
	return pathErr == nil && err == nil && fileStatus.Mode()&(os.ModeNamedPipe|os.ModeSocket) != 0 && os.SameFile(pathStatus, fileStatus)
}

// exportRecord is the JSON output of export.
type exportRecord struct {
	recordingRecord
	FileBytes int64 `json:"file_bytes"`
	// OtherRuns are those of which the file has scripts besides the recording.
	OtherRuns []string `json:"other_runs,omitempty"`
	// Secrets is null if they could not be listed.
	Secrets []secretSource `json:"secrets"`
	export.Unsearched
}

// secretSource says where a script got or used secrets, without their values.
type secretSource struct {
	Script string `json:"script"`
	Source string `json:"source"`
	// FirstAccess is PROCESS:NUMBER.
	FirstAccess string `json:"first_access"`
}

// listSecretSources takes the secrets of the whole recording if opened is a part of it.
func listSecretSources(ctx context.Context, opened *recording.Recording, wholeSecrets []inspect.Secret) ([]secretSource, error) {
	engine, err := inspect.NewEngine(ctx, opened, display.Formatter{})
	if err != nil {
		return nil, err
	}
	located, err := engine.LocateSecrets(ctx, wholeSecrets)
	if err != nil {
		return nil, err
	}
	sources, isListed := []secretSource{}, map[secretSource]bool{}
	for _, secret := range slices.Concat(engine.Secrets, located) {
		source := secretSource{Script: engine.GetProcessName(engine.GetScriptIndex(secret.ProcessIndex)), Source: engine.Formatter.FormatText(secret.Source)}
		if !isListed[source] {
			isListed[source], source.FirstAccess = true, engine.FormatAccess(secret.ProcessIndex, max(secret.Access, 1))
			sources = append(sources, source)
		}
	}
	return sources, nil
}

func printUnsearched(unsearched export.Unsearched, err error) {
	if err != nil {
		printNotice(fmt.Sprintf("the file may hold the memory of processes, which could not be listed: %v", err))
	}
	if names := unsearched.CheckpointedProcesses; len(names) > 0 {
		printNotice("the file also holds a checkpoint with the whole memory of " + display.Escape(strings.Join(names, ", ")) +
			"; the secrets in that memory are not listed")
	}
	if names := unsearched.ProcessesWithUnreadBytes; len(names) > 0 {
		printNotice("the file also holds unread bytes of the large files of " + display.Escape(strings.Join(names, ", ")) +
			"; the secrets in them are not listed, and an export with -p omits them")
	}
}

func printSecretSources(sources []secretSource) {
	const maxLineCount = 20
	const caveat = "environment variables, the files that the scripts read, and their TLS and SSH traffic in clear"
	if len(sources) == 0 {
		printNotice("no secret was recognized, but nothing in the file is masked: it holds " + caveat)
		return
	}
	printNotice("nothing in the file is masked: it holds " + caveat + ". These secrets are in it:")
	var scripts []string
	for index, source := range sources {
		if scripts = append(scripts, source.Script); index < maxLineCount {
			fmt.Fprintf(os.Stderr, "  %s  %s\n", source.FirstAccess, source.Source)
		}
	}
	if len(sources) > maxLineCount {
		fmt.Fprintf(os.Stderr, "  and %d more, which --json lists\n", len(sources)-maxLineCount)
	}
	if scripts = slices.Compact(slices.Sorted(slices.Values(scripts))); len(scripts) > 1 {
		printNotice(fmt.Sprintf("%s have secrets; -p NAME exports only the scripts that you name", display.FormatCount(len(scripts), "script", "scripts")))
	}
}

// writeExportSummary gives the size of the file, which unlike that of a recording includes the code.
func writeExportSummary(output io.Writer, result export.Result) error {
	result.StoredBytes = uint64(result.FileSize)
	return writeRecordingSummary(output, "Exported", &result.Summary, false)
}
