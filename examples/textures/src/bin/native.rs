//! The same pipeline with no tasks and no cluster, one image after another: `native IMAGES PACK`.

use std::{collections::BTreeMap, fs, path::Path};

use kiln::{Context, Result};
use texture::dds;
use textures::pack;

fn main() -> Result<()> {
    let args: Vec<_> = std::env::args().skip(1).collect();
    let [images, output] = &args[..] else { kiln::bail!("usage: native IMAGES PACK") };
    let mut textures = BTreeMap::new();
    cook_folder(images.as_ref(), "", &mut textures)?;
    let mut pack = pack::Pack::new(fs::File::create(output)?);
    for (name, dds) in textures {
        pack.add(&name, dds.len() as u64, &dds[..])?;
    }
    pack.finish()?;
    Ok(())
}

fn cook_folder(folder: &Path, prefix: &str, cooked: &mut BTreeMap<String, Vec<u8>>) -> Result<()> {
    for entry in fs::read_dir(folder).context(folder.display())? {
        let entry = entry?;
        let path = format!("{prefix}{}", entry.file_name().display());
        if entry.file_type()?.is_dir() {
            cook_folder(&entry.path(), &format!("{path}/"), cooked)?;
        } else if let (true, Some(name)) = (entry.file_type()?.is_file(), pack::name(&path)) {
            cooked.insert(name, dds::from_png(&fs::read(entry.path())?).context(path)?);
        }
    }
    Ok(())
}
