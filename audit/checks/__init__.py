"""One module for each promise. Each `check` yields a sentence for every violation."""
