//! Calls tasks that are written in Python.

use serde::{Deserialize, Serialize};

use crate::{Call, Context as _, Object as _, Result, Tree, payload};

/// A Python script, with all that it needs to run. For a parameter of this type, give `kiln run` the
/// script's path.
///
/// ```no_run
/// use kiln::{PythonScript, Result, Tree};
///
/// #[kiln::task(caps(spawn, read, write, log), grants(native))]
/// async fn release(pipeline: PythonScript, art: Tree) -> Result<Tree> {
///     pipeline.call("build", &(art,)).await?.await
/// }
/// ```
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(transparent)]
pub struct PythonScript(Tree);

impl PythonScript {
    /// A call of one of the script's tasks. `args` is a tuple, as for [`Call::named`], and may leave out
    /// arguments that have defaults. Needs `read`.
    pub async fn call<T>(&self, task: &str, args: &impl Serialize) -> Result<Call<T>> {
        let declaration = self.0.file(&format!("tasks/{task}")).await;
        let declaration = declaration.context(format!("the script has no task called `{task}`"))?;
        let declaration = String::from_utf8(declaration.bytes().await?)?;
        let (interpreter, code) = (self.0.file("interpreter").await?, self.0.folder("code").await?);
        let mut args = payload::encode(args).context(format!("the arguments of `{task}`"))?;
        args.objects.push(code.id());
        let mut call = Call::with_args(&declaration, Ok(args)).module(&interpreter);
        call.shown_name = Some(task.into());
        Ok(call)
    }
}
