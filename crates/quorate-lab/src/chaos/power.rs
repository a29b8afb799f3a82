//! Disks that can lose power: an ext4 image for each replica, on a loop device. This needs root.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::process::Command;

use anyhow::{Context, ensure};
use quorate::dev::NodeEntry;

use super::disks;
use crate::cluster::Rig;

const IMAGE_BYTES: u64 = 512 << 20;

/// By replica. Drop it after the replicas have ended.
#[derive(Default)]
pub(super) struct Images(BTreeMap<String, Image>);

struct Image {
    file: PathBuf,
    mount_point: PathBuf,
}

impl Images {
    /// Moves the store of every replica onto an image.
    pub fn install(&mut self, rig: &mut Rig) -> anyhow::Result<()> {
        for NodeEntry { name, data_dir, .. } in rig.nodes() {
            rig.kill(&[&name])?;
            let image = Image { file: data_dir.with_extension("ext4"), mount_point: data_dir };
            // The server would replace it, but a run without fsync could lose that, and hold its clients off.
            fs::remove_file(image.mount_point.join(quorate_store::BIRTH_FILE))?;
            File::create_new(&image.file)?.set_len(IMAGE_BYTES)?;
            run(Command::new("mkfs.ext4")
                .args(["-q", "-d"])
                .arg(&image.mount_point)
                .arg(&image.file))?;
            disks::empty(&image.mount_point)?;
            image.mount()?;
            self.0.insert(name.clone(), image);
            rig.revive(&name)?;
        }
        Ok(())
    }

    pub fn has(&self, name: &str) -> bool {
        self.0.contains_key(name)
    }

    /// Shuts these replicas' file systems down without flushing anything, kills the replicas, and
    /// mounts what reached the images. Unless `frozen` first, a replica lives to see its I/O fail.
    pub fn cut_power(&self, rig: &mut Rig, names: &[&str], frozen: bool) -> anyhow::Result<()> {
        names.iter().try_for_each(|name| rig.set_paused(name, frozen))?;
        let images = || names.iter().map(|&name| &self.0[name]);
        images().try_for_each(Image::shut_down)?;
        rig.kill(names)?;
        images().try_for_each(|image| image.unmount().and_then(|()| image.mount()))
    }
}

impl Image {
    fn mount(&self) -> anyhow::Result<()> {
        run(Command::new("mount").args(["-o", "loop"]).arg(&self.file).arg(&self.mount_point))
    }

    fn unmount(&self) -> anyhow::Result<()> {
        run(Command::new("umount").arg(&self.mount_point))
    }

    fn shut_down(&self) -> anyhow::Result<()> {
        // On a plain directory this would stop the file system that holds it.
        let is_mounted = fs::metadata(&self.mount_point)?.dev() != fs::metadata(&self.file)?.dev();
        ensure!(is_mounted, "nothing is mounted on {}", self.mount_point.display());
        run(Command::new("xfs_io").args(["-x", "-c", "shutdown"]).arg(&self.mount_point))
    }
}

impl Drop for Image {
    fn drop(&mut self) {
        let _ = self.unmount();
    }
}

fn run(command: &mut Command) -> anyhow::Result<()> {
    let output = command.output().with_context(|| format!("can't run {command:?}"))?;
    ensure!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&output.stderr));
    Ok(())
}
