//! The `kiln::task` attribute. It is documented where `kiln` exports it.

mod expand;
mod settings;

use proc_macro::TokenStream;

#[allow(missing_docs, reason = "`kiln` documents it")]
#[proc_macro_attribute]
pub fn task(settings: TokenStream, function: TokenStream) -> TokenStream {
    expand::task(settings.into(), function.into())
        .unwrap_or_else(syn::Error::into_compile_error)
        .into()
}
