//! A `sqlite3` process that runs what it is sent.

use std::io::{BufRead, BufReader, Write};
use std::path::Path;
use std::process::{Child, ChildStdout, Command, Stdio};

const END: &str = "-- end";

/// It is killed when dropped.
pub struct Connection {
    process: Child,
    output: BufReader<ChildStdout>,
}

impl Connection {
    pub fn open(database: &Path) -> Self {
        Self::open_with("-batch", database)
    }

    pub fn open_with(flag: &str, database: &Path) -> Self {
        Self::start(Command::new("sh"), flag, database)
    }

    /// `command` is `sh`, with whatever environment it needs.
    pub fn start(mut command: Command, flag: &str, database: &Path) -> Self {
        command.args(["-c", "exec sqlite3 \"$@\" 2>&1", "sh", flag]).arg(database);
        let mut process = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        Self { output: BufReader::new(process.stdout.take().unwrap()), process }
    }

    /// Returns what it printed, errors included. An error ends the rest of its line.
    pub fn run(&mut self, sql: &str) -> String {
        self.send(sql);
        self.answer()
    }

    pub fn send(&mut self, sql: &str) {
        // If it has ended, the answer says so.
        _ = writeln!(self.process.stdin.as_ref().unwrap(), "{sql};\n.print {END}");
    }

    pub fn answer(&mut self) -> String {
        let lines = (&mut self.output).lines().map(Result::unwrap).chain(["ended".into()]);
        lines.take_while(|line| line != END).collect::<Vec<_>>().join("\n")
    }

    pub fn pid(&self) -> u32 {
        self.process.id()
    }

    pub fn close(mut self) {
        drop(self.process.stdin.take());
        self.process.wait().unwrap();
    }

    pub fn kill(&mut self) {
        _ = self.process.kill();
        self.process.wait().unwrap();
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.kill();
    }
}

/// As one short program would.
pub fn sql(database: &Path, sql: &str) -> String {
    let mut connection = Connection::open(database);
    connection.run("pragma busy_timeout = 30000");
    let answer = connection.run(sql);
    connection.close();
    answer
}

/// On a copy of the one file, with no journal beside it.
pub fn sql_on_copy(database: &Path, text: &str) -> String {
    let folder = tempfile::tempdir().unwrap();
    std::fs::write(folder.path().join("db"), std::fs::read(database).unwrap()).unwrap();
    sql(&folder.path().join("db"), text)
}
