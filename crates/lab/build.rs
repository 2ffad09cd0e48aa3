//! Lists the audit's scripts, so that `lab chaos` can carry them inside the binary.

use std::path::Path;
use std::{env, fs, io};

fn main() -> io::Result<()> {
    let audit = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../audit");
    let mut entries = Vec::new();
    for folder in ["", "checks/"] {
        for entry in fs::read_dir(audit.join(folder))? {
            let name = format!("{folder}{}", entry?.file_name().display());
            if name.ends_with(".py") && !name.starts_with("test_") {
                // A new script matters only once one of these changes to import it. Watching the
                // folder would rebuild the lab whenever Python wrote a cache there.
                println!("cargo::rerun-if-changed={}", audit.join(&name).display());
                entries.push(format!("({name:?}, include_str!({:?})),", audit.join(&name)));
            }
        }
    }
    entries.sort();
    let list = Path::new(&env::var_os("OUT_DIR").expect("cargo sets it")).join("scripts.rs");
    fs::write(list, format!("&[{}]", entries.concat()))
}
