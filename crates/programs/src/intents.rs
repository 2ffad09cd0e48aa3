//! Why a process reads files, as far as its command line and those of its ancestors show.

use crate::{Intent, Settings};

/// What one process was started as.
#[derive(Clone, Debug, Default)]
pub struct Invocation {
    /// The executable's file name.
    pub program: String,
    /// Those after the program's name. They are needed only if [`Settings::goes_by_arguments`].
    pub arguments: Vec<String>,
    /// It has run no program of its own, so all this is its parent's.
    pub is_fork: bool,
}

impl Settings {
    pub fn goes_by_arguments(&self, program: &str) -> bool {
        self.runs_scripts(program) || self.is_copier(program) || is_rushes(program)
    }

    /// `ancestors` has the parent first.
    pub fn intent(&self, own: &Invocation, ancestors: &[Invocation]) -> Intent {
        // Whatever is above a file manager has only started the person's desktop.
        let employers = ancestors.iter().take_while(|it| !self.is_named(it, Self::is_launcher));
        if employers.chain([own]).any(|it| self.is_named(it, Self::is_previewer)) || is_resolve(own)
        {
            Intent::Preview
        } else if self.is_copier(&own.program) && own.program == "rsync" {
            intent_of_rsync(own)
        } else if self.is_named(own, Self::is_copier) {
            Intent::Unknown
        } else {
            Intent::Work
        }
    }

    /// A script has its own name beside its interpreter's.
    fn is_named(&self, it: &Invocation, is_listed: fn(&Self, &str) -> bool) -> bool {
        let words = it.arguments.iter().filter(|_| self.runs_scripts(&it.program));
        // After one of these options comes a program's text, and no name.
        let letters = if self.is_shell(&it.program) { &['c'][..] } else { &['c', 'e', 'E'] };
        let mut words = words
            .take_while(|it| !it.starts_with('-') || it.starts_with("--") || !it.contains(letters));
        let script = words.find(|it| !it.starts_with('-')).and_then(|it| it.rsplit('/').next());
        script.into_iter().chain([&*it.program]).any(|it| is_listed(self, it))
    }
}

fn is_rushes(program: &str) -> bool {
    program.starts_with("rushes")
}

/// `rushes resolve` reads the version that it replaces only to have that as its base.
fn is_resolve(it: &Invocation) -> bool {
    let command = it.arguments.iter().find(|it| !it.starts_with('-'));
    is_rushes(&it.program) && command.is_some_and(|it| it == "resolve")
}

/// Only the sending side copies a file out. The others read what they are about to replace.
fn intent_of_rsync(Invocation { arguments, is_fork, .. }: &Invocation) -> Intent {
    let has = |long: &str| arguments.iter().any(|it| it == long);
    let has_either = |letter, long| has(long) || arguments.iter().any(|it| has_letter(it, letter));
    let is_remote = |it: &String| it.split(['/', ' ']).next().is_some_and(|it| it.contains(':'));
    let paths = Vec::from_iter(arguments.iter().filter(|it| !it.starts_with('-')));
    let may_pull = !has("--server") && paths.iter().rev().skip(1).any(|it| is_remote(it));
    // Among more than two, any may be an option's value.
    let is_sender = if has("--server") { has("--sender") } else { !(may_pull && paths.len() == 2) };
    // These take their orders from the connection.
    if arguments.is_empty() || has("--daemon") || (has("--sender") && has_either('s', "-s")) {
        Intent::Unknown
    } else if *is_fork || !is_sender || has_either('n', "--dry-run") || has("--list-only") {
        Intent::Compare
    } else if may_pull {
        Intent::Unknown
    } else if has_either('c', "--checksum") {
        Intent::CompareFirst
    } else {
        Intent::Work
    }
}

/// Whether a word such as `-anc` holds that option. What follows an `e` is its value.
fn has_letter(word: &str, letter: char) -> bool {
    let letters = word.strip_prefix('-').filter(|it| !it.starts_with('-')).unwrap_or_default();
    letters.chars().take_while(|it| *it != 'e').any(|it| it == letter)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The process comes first, and `<` leads to its parent.
    fn intent(line: &str) -> Intent {
        let all = Vec::from_iter(line.split(" < ").map(|it| {
            let mut words = it.trim_start_matches("fork ").split(' ').map(String::from);
            let (program, is_fork) = (words.next().unwrap(), it.starts_with("fork "));
            Invocation { program, arguments: words.collect(), is_fork }
        }));
        Settings::default().intent(&all[0], &all[1..])
    }

    #[test]
    fn o136_only_the_sending_side_of_a_real_rsync_loads() {
        for (line, expected) in [
            ("rsync -a a/ b/", Intent::Work),
            ("rsync -a --chown=a:b a/ host:b/", Intent::Work),
            ("rsync --server --sender -logDtpre.iLsfxCIvu . a/", Intent::Work),
            ("rsync -ac a/ b/", Intent::CompareFirst),
            ("fork rsync -a a/ b/", Intent::Compare),
            ("rsync -anc a/ b/", Intent::Compare),
            ("rsync -a host:a/ b/", Intent::Compare),
            ("rsync --server -logDtpre.iLsfxCIvu . b/", Intent::Compare),
            ("fork rsync --daemon", Intent::Unknown),
            ("rsync", Intent::Unknown),
            ("rsync -a --chown a:b a/ b/", Intent::Unknown),
            ("rsync -a a/ host:b/ --exclude x", Intent::Unknown),
        ] {
            assert_eq!(intent(line), expected, "{line}");
        }
    }

    #[test]
    fn o138_a_previewers_scripts_and_children_preview_and_a_file_managers_do_not() {
        for (line, expected) in [
            ("python3.12 -u /usr/bin/exr-thumbnailer a.exr", Intent::Preview),
            ("ffmpeg < dash -c ffmpeg < tumblerd < systemd", Intent::Preview),
            ("oiiotool < bash /bin/exr-thumbnailer < bwrap < nautilus", Intent::Preview),
            ("nautilus < bash", Intent::Preview),
            ("krita < nautilus < gvfsd", Intent::Work),
            ("cat thumbnail.png < bash -c thumbnail", Intent::Work),
            (
                "cp < bash -ec x/thumbnail.png < perl -e thumbnail < bash tracker-export.sh",
                Intent::Work,
            ),
            ("python3 paint.py thumbnail.png", Intent::Work),
        ] {
            assert_eq!(intent(line), expected, "{line}");
        }
    }
}
