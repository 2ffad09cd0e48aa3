//! Changing an input a little. Most inputs are MessagePack, where a flipped byte rarely leaves a
//! record that decodes, so half of the changes are made to its values instead of its bytes.

use rand::Rng;
use rand::seq::IndexedRandom;
use rmpv::Value;
use rushes_format::codec::RECORD_VERSION;

const AWKWARD_NUMBERS: [u64; 10] =
    [0, 1, 2, 255, 1024, 1 << 32, u32::MAX as u64, i64::MAX as u64, u64::MAX - 1, u64::MAX];
const AWKWARD_LENGTHS: [usize; 6] = [0, 1, 16, 65, 256, 4096];

pub fn mutate(input: &mut Vec<u8>, rng: &mut impl Rng) {
    if rng.random() && mutate_record(input, rng) {
        return;
    }
    let at = rng.random_range(0..=input.len());
    let end = rng.random_range(at..=input.len().min(at + 16));
    match rng.random_range(0..6) {
        0 => input.truncate(at),
        1 => drop(input.drain(at..end)),
        2 => drop(input.splice(at..at, input[at..end].to_vec())),
        3 => input[at..end].fill(if rng.random() { 0 } else { 0xff }),
        _ => {
            input.iter_mut().skip(at).take(1).for_each(|byte| *byte ^= 1 << rng.random_range(0..8))
        }
    }
}

/// Returns false if `bytes` is not a record.
fn mutate_record(bytes: &mut Vec<u8>, rng: &mut impl Rng) -> bool {
    let Some(mut body) = bytes.strip_prefix(&[RECORD_VERSION]) else { return false };
    let Ok(mut record) = rmpv::decode::read_value_with_max_depth(&mut body, 64) else {
        return false;
    };
    if !body.is_empty() {
        return false;
    }
    let mut donors = Vec::new();
    visit(&mut record, &mut |value| donors.push(value.clone()));
    let mut countdown = rng.random_range(0..donors.len());
    visit(&mut record, &mut |value| {
        if countdown == 0 {
            mutate_value(value, &donors, rng);
        }
        countdown = countdown.wrapping_sub(1);
    });
    bytes.truncate(1);
    rmpv::encode::write_value(bytes, &record).is_ok()
}

/// Every value but the names of fields, children first.
fn visit(value: &mut Value, action: &mut impl FnMut(&mut Value)) {
    match value {
        Value::Array(items) => items.iter_mut().for_each(|item| visit(item, action)),
        Value::Map(fields) => fields.iter_mut().for_each(|(_, item)| visit(item, action)),
        _ => {}
    }
    action(value);
}

/// Taking a value of the same shape from elsewhere in the record is what makes a folder its own
/// parent, or gives two files one id.
fn mutate_value(value: &mut Value, donors: &[Value], rng: &mut impl Rng) {
    let is_alike = |donor: &&Value| match (&*value, donor) {
        (Value::Binary(own), Value::Binary(other)) => own.len() == other.len(),
        (own, other) => std::mem::discriminant(own) == std::mem::discriminant(*other),
    };
    let alike: Vec<_> = donors.iter().filter(is_alike).collect();
    let length = *AWKWARD_LENGTHS.choose(rng).expect("not empty");
    match value {
        _ if rng.random() => *value = (*alike.choose(rng).expect("it is like itself")).clone(),
        Value::Integer(_) => *value = (*AWKWARD_NUMBERS.choose(rng).expect("not empty")).into(),
        Value::Boolean(flag) => *flag = !*flag,
        Value::String(_) => *value = "é".repeat(length).into(),
        Value::Binary(bytes) => {
            if !mutate_record(bytes, rng) {
                bytes.resize(length, rng.random());
            }
        }
        Value::Array(items) if !items.is_empty() => {
            let (from, to) = (rng.random_range(0..items.len()), rng.random_range(0..items.len()));
            let item = if rng.random() { items[from].clone() } else { items.remove(from) };
            items.insert(to, item);
        }
        _ => *value = Value::Nil,
    }
}
