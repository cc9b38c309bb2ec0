# The prompt cut a history without saying so

- **Found by:** an independent test of the tools.
- **How it showed:** `history KEY` listed only the last 100 requests.
- **Cause:** only the command printed the notice.
- **Fix:** the prompt prints one too.
- **Test:** `TestPromptSaysThatAHistoryIsCut` in `test/debugger`.
