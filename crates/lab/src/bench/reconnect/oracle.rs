//! What must have become of each save, worked out from the promises alone.
//!
//! It uses none of the product's code, and sees only what commands print and files hold. The hub
//! may take racing saves in any order, so the oracle takes that order from the file's history, checks
//! that it is a legal one, and then judges every save again.

use std::collections::BTreeMap;

use super::plan::{File, Save, Setting};

pub const FIRST_CONTENT: &str = "first";
pub const NEWER_CONTENT: &str = "newer";

/// One item of a file's history.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Item {
    pub content: String,
    pub is_side: bool,
}

/// All that can be seen of one file.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Seen {
    pub history: Vec<Item>,
    pub current: String,
    /// The contents of its open conflict, sorted.
    pub sides: Vec<String>,
}

pub fn is_held(file: &File, save: &Save) -> bool {
    matches!(file.setting, Setting::Reserved { holder } if holder != save.workstation)
}

/// One line for each way in which `seen` is wrong. Held saves count only once `released`.
pub fn judge(file: &File, seen: &Seen, released: bool) -> Vec<String> {
    let prepared: &[&str] = match file.setting {
        Setting::New => &[],
        Setting::Stale => &[FIRST_CONTENT, NEWER_CONTENT],
        _ => &[FIRST_CONTENT],
    };
    let mut due: Vec<&Save> =
        file.saves.iter().filter(|it| released || !is_held(file, it)).collect();
    let mut expected = Seen::default();
    for content in prepared {
        expected.history.push(Item { content: (*content).into(), is_side: false });
        expected.current = (*content).into();
    }
    // What each workstation last read or saved, and its last save that lost.
    let (mut bases, mut sides) = (BTreeMap::new(), BTreeMap::new());
    for item in seen.history.iter().skip(prepared.len()) {
        let Some(at) = due.iter().position(|save| save.content == item.content) else {
            return vec![format!(
                "{}: {} is repeated, early or unknown",
                file.path,
                label(&item.content)
            )];
        };
        let save = due.remove(at);
        let has_overtaken = due[..at].iter().any(|earlier| earlier.workstation == save.workstation)
            || (is_held(file, save) && due.iter().any(|other| !is_held(file, other)));
        if has_overtaken {
            return vec![format!("{}: {} came before its turn", file.path, label(&item.content))];
        }
        let first_base = prepared.first().copied().unwrap_or_default();
        let base = bases.insert(save.workstation, save.content.as_str()).unwrap_or(first_base);
        let is_side =
            base != expected.current || !sides.is_empty() || file.setting == Setting::Lapsed;
        if is_side {
            sides.insert(save.workstation, save.content.clone());
        } else {
            expected.current.clone_from(&save.content);
        }
        expected.history.push(Item { content: save.content.clone(), is_side });
    }
    expected.sides = sides.into_values().collect();
    expected.sides.sort();

    let mut faults: Vec<_> =
        due.iter().map(|it| format!("{} is missing", label(&it.content))).collect();
    for (wanted, found) in expected.history.iter().zip(&seen.history).filter(|(a, b)| a != b) {
        let kind = if wanted.is_side { "a side" } else { "a version" };
        faults.push(format!(
            "{} should be {} as {kind}",
            label(&found.content),
            label(&wanted.content)
        ));
    }
    if expected.current != seen.current {
        faults.push(format!("it holds {}, not {}", label(&seen.current), label(&expected.current)));
    }
    if expected.sides != seen.sides {
        faults.push(format!(
            "its {} sides are not the {} due",
            seen.sides.len(),
            expected.sides.len()
        ));
    }
    faults.into_iter().map(|fault| format!("{}: {fault}", file.path)).collect()
}

fn label(content: &str) -> String {
    format!("save {:?}", content.split(' ').next().unwrap_or_default())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::load::SaveStyle;

    fn seen(history: &str, current: &str, sides: &[&str]) -> Seen {
        let item = |word: &str| Item {
            content: word.trim_start_matches('!').into(),
            is_side: word.starts_with('!'),
        };
        let sides = sides.iter().map(|side| side.to_string()).collect();
        Seen { history: history.split(' ').map(item).collect(), current: current.into(), sides }
    }

    #[test]
    fn it_accepts_either_winner_and_catches_each_kind_of_fault() {
        let save = |workstation, content: &str| Save {
            workstation,
            style: SaveStyle::Truncate,
            content: content.into(),
        };
        let saves = vec![save(0, "a1"), save(0, "a2"), save(1, "b1")];
        let file = File { path: "f".into(), setting: Setting::Contested, saves };
        for right in
            [seen("first a1 a2 !b1", "a2", &["b1"]), seen("first b1 !a1 !a2", "b1", &["a2"])]
        {
            assert_eq!(judge(&file, &right, false), Vec::<String>::new());
        }
        for wrong in [
            seen("first a1 a2 b1", "b1", &[]),
            seen("first a1 a2", "a2", &[]),
            seen("first a1 a1 a2 !b1", "a2", &["b1"]),
            seen("first a2 !a1 !b1", "a2", &["a1", "b1"]),
            seen("first a1 !a2 !b1", "a1", &["a2", "b1"]),
            seen("first a1 a2 !b1", "a1", &["b1"]),
            seen("first a1 a2 !b1", "a2", &[]),
        ] {
            assert!(!judge(&file, &wrong, false).is_empty(), "{wrong:?}");
        }
        let reserved = File { setting: Setting::Reserved { holder: 0 }, ..file };
        assert!(judge(&reserved, &seen("first a1 a2", "a2", &[]), false).is_empty());
        assert!(!judge(&reserved, &seen("first a1 a2 !b1", "a2", &["b1"]), false).is_empty());
        assert!(!judge(&reserved, &seen("first b1 !a1 !a2", "b1", &["a2"]), true).is_empty());
    }
}
