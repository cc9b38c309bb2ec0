# The editor adapter

## Problem

The debugger had only a prompt. Editors speak the Debug Adapter Protocol, whose model is one live process with threads.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Transport | A TCP port, as `dlv dap`; standard input and output | The latter. Any user of the machine could connect to a port, and launch with `reveal` |
| What a thread is | Each thread; each process | Each process. A stop has one running thread for each, and the prompt selects processes too |
| Which local file is a recorded one | A path mapping; equal content | Equal name and content. A mapping alone shows wrong lines once the file has been edited, which is likely after an incident. Other files are served from the recording, masked |
| The end of the replay | `terminated`; `stopped` | `stopped`, since Reverse Continue from the end is a usual way to start |
| Breakpoints on accesses | A custom request; function breakpoints | Function breakpoints, which every editor can enter |

## Checks

CI drives it with `@vscode/debugadapter-testsupport`. The two configurations were run once each in the real editor, on a script that dies of a `KeyError`:
Neovim 0.12.2 with nvim-dap of December 2026 (a conditional breakpoint, step over, step back, continue, reverse continue), and VS Code as code-server 4.114 in headless Chromium (launch, the stop at the exception, variables, step back).
There the extension was copied into the directory of extensions. VS Code ends the session without a message if `reprise` is not on its `PATH`.
