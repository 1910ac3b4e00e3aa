#include "greet.h"

int main(void) {
    greet("Kiln");
    return 0;
}
