//! The `kiln::task` and `kiln::test` attributes. They are documented where `kiln` exports them.

mod expand;
mod native_test;
mod settings;

use proc_macro::TokenStream;

#[allow(missing_docs, reason = "`kiln` documents it")]
#[proc_macro_attribute]
pub fn task(settings: TokenStream, function: TokenStream) -> TokenStream {
    let expand = |settings| expand::task(settings, function.clone().into());
    expand(settings.into())
        .unwrap_or_else(|error| {
            // Still emit the function, or every call to it would be reported as another error.
            let function = expand(Default::default()).unwrap_or_else(|_| function.clone().into());
            [error.into_compile_error(), function].into_iter().collect()
        })
        .into()
}

#[allow(missing_docs, reason = "`kiln` documents it")]
#[proc_macro_attribute]
pub fn test(settings: TokenStream, function: TokenStream) -> TokenStream {
    native_test::expand(settings.into(), function.into())
        .unwrap_or_else(syn::Error::into_compile_error)
        .into()
}
